# Needs libopenmpi-dev and libnetcdf-dev.
model/shallow_water: shallow_water.c
	mpicc -O2 -Wall -Wextra -o $@ $< -lnetcdf -lm
