! The Fortran 2003 binding of model.h, which documents every member. Compile it with the model.
module parareal_model
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: get_number, get_integer, get_boolean, report_error

  integer(c_int32_t), parameter, public :: parareal_model_abi_version = 2
  integer, parameter, public :: parareal_max_coarse_solver_count = 8
  integer(c_int32_t), parameter, public :: parareal_fine_solver_index = -1

  type, bind(c), public :: parareal_config
    type(c_ptr) :: host
    integer(c_int64_t) :: step_count
    real(c_double) :: tolerance
    type(c_funptr) :: get_number, get_integer, get_boolean, get_integers, get_text, get_input
    type(c_funptr) :: report_error
  end type

  type, bind(c), public :: parareal_coarse_solver
    type(c_ptr) :: name
    real(c_double) :: relative_cost
    integer(c_int64_t) :: reduced_value_count
  end type

  ! Arrays keep C's order: the Fortran array state(inner, x, y, outer) has shape [outer, y, x, inner],
  ! and every pair is [y, x].
  type, bind(c), public :: parareal_tiling
    integer(c_int64_t) :: shape(4) = 0, min_tile_size(2) = 0, alignment(2) = 0
    type(c_ptr) :: column_costs = c_null_ptr
    integer(c_int32_t) :: can_split_coarse_solver(parareal_max_coarse_solver_count) = 0
  end type

  type, bind(c), public :: parareal_model_info
    integer(c_int64_t) :: value_count
    real(c_double) :: minimum_value, maximum_value
    integer(c_int32_t) :: coarse_solver_count
    type(parareal_coarse_solver) :: coarse_solvers(parareal_max_coarse_solver_count)
    real(c_double) :: step_duration_s
    integer(c_int32_t) :: middle_solver_index
    integer(c_int32_t) :: relaxation_solver_index
    type(parareal_tiling) :: tiling = parareal_tiling()
    integer(c_int32_t) :: accuracy_level_count = 0
  end type

  ! PararealModel.
  type, bind(c), public :: parareal_model_table
    integer(c_int32_t) :: abi_version = parareal_model_abi_version
    type(c_ptr) :: name = c_null_ptr, version = c_null_ptr
    type(c_funptr) :: create = c_null_funptr, destroy = c_null_funptr
    type(c_funptr) :: write_initial_state = c_null_funptr
    type(c_funptr) :: advance_fine = c_null_funptr, advance_coarse = c_null_funptr
    type(c_funptr) :: get_error_bounds = c_null_funptr
    type(c_funptr) :: restrict_state = c_null_funptr, prolong_state = c_null_funptr
    type(c_funptr) :: describe_fields = c_null_funptr
    type(c_funptr) :: advance_tile = c_null_funptr
    type(c_ptr) :: coarse_version = c_null_ptr
    type(c_funptr) :: estimate_coarse = c_null_funptr
  end type

  abstract interface
    real(c_double) function number_getter(config, key, default_value, minimum, maximum) bind(c)
      import
      type(parareal_config), intent(in) :: config
      character(kind=c_char), intent(in) :: key(*)
      real(c_double), value :: default_value, minimum, maximum
    end function

    integer(c_int64_t) function integer_getter(config, key, default_value, minimum, maximum) bind(c)
      import
      type(parareal_config), intent(in) :: config
      character(kind=c_char), intent(in) :: key(*)
      integer(c_int64_t), value :: default_value, minimum, maximum
    end function

    integer(c_int32_t) function boolean_getter(config, key, default_value) bind(c)
      import
      type(parareal_config), intent(in) :: config
      character(kind=c_char), intent(in) :: key(*)
      integer(c_int32_t), value :: default_value
    end function

    subroutine error_reporter(config, message) bind(c)
      import
      type(parareal_config), intent(in) :: config
      character(kind=c_char), intent(in) :: message(*)
    end subroutine
  end interface

contains

  real(c_double) function get_number(config, key, default_value, minimum, maximum)
    type(parareal_config), intent(in) :: config
    character(*), intent(in) :: key
    real(c_double), intent(in) :: default_value, minimum, maximum
    procedure(number_getter), pointer :: getter
    call c_f_procpointer(config%get_number, getter)
    get_number = getter(config, key // c_null_char, default_value, minimum, maximum)
  end function

  integer function get_integer(config, key, default_value, minimum, maximum)
    type(parareal_config), intent(in) :: config
    character(*), intent(in) :: key
    integer, intent(in) :: default_value, minimum, maximum
    procedure(integer_getter), pointer :: getter
    call c_f_procpointer(config%get_integer, getter)
    get_integer = int(getter(config, key // c_null_char, int(default_value, c_int64_t), &
                             int(minimum, c_int64_t), int(maximum, c_int64_t)))
  end function

  logical function get_boolean(config, key, default_value)
    type(parareal_config), intent(in) :: config
    character(*), intent(in) :: key
    logical, intent(in) :: default_value
    procedure(boolean_getter), pointer :: getter
    call c_f_procpointer(config%get_boolean, getter)
    get_boolean = getter(config, key // c_null_char, merge(1, 0, default_value)) /= 0
  end function

  subroutine report_error(config, message)
    type(parareal_config), intent(in) :: config
    character(*), intent(in) :: message
    procedure(error_reporter), pointer :: reporter
    call c_f_procpointer(config%report_error, reporter)
    call reporter(config, message // c_null_char)
  end subroutine

end module
