cmake_minimum_required(VERSION 3.18)
project(plate LANGUAGES Fortran)
find_package(parareal REQUIRED)
parareal_add_model(plate plate.f90)
