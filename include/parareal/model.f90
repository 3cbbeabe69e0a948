! The Fortran 2003 binding of model.h, which documents every member. Compile it with the model.
module parareal_model
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: get_number, get_integer, get_boolean, report_error
  public :: parareal_get_tile, parareal_report_work, parareal_reduce_integers
  public :: parareal_exchange_halo, parareal_start_halo_exchange, parareal_finish_halo_exchange

  integer(c_int32_t), parameter, public :: parareal_model_abi_version = 4
  integer(c_int32_t), parameter, public :: parareal_rejected = 5391690
  integer, parameter, public :: parareal_max_coarse_solver_count = 8
  integer(c_int32_t), parameter, public :: parareal_fine_solver_index = -1
  integer(c_int), parameter, public :: parareal_reduce_max = 0
  integer(c_int), parameter, public :: parareal_reduce_sum = 1

  type, bind(c), public :: parareal_config
    type(c_ptr) :: host
    integer(c_int64_t) :: step_count
    real(c_double) :: tolerance
    type(c_funptr) :: get_number, get_integer, get_boolean, get_integers, get_text, get_input
    type(c_funptr) :: report_error
    integer(c_int32_t) :: slots_per_solve
    integer(c_int64_t) :: first_step_index
    type(c_funptr) :: get_variable_scale
    type(c_funptr) :: read_input
    type(c_ptr) :: input_store
    type(c_funptr) :: get_input_shape
    type(c_funptr) :: read_input_range
    type(c_funptr) :: declare_record_steps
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
    integer(c_int32_t) :: slots_per_solve = 0
    integer(c_int32_t) :: permits_daily_sampling = 0
    real(c_double) :: coarse_time_factor = 0
  end type

  ! Indexes count from 0, so a tile is state(:, begin(2) + 1:end(2), begin(1) + 1:end(1), :).
  type, bind(c), public :: parareal_tile
    integer(c_int64_t) :: begin(2), end(2)
  end type

  type, bind(c), public :: parareal_halo
    integer(c_int64_t) :: depth(2) = 0
    integer(c_int32_t) :: is_periodic(2) = 0, omits_corners = 0
    type(c_ptr) :: values = c_null_ptr
    integer(c_int64_t) :: outer_count = 1, inner_count = 1
    type(c_ptr) :: context = c_null_ptr
    type(c_funptr) :: get_packed_size = c_null_funptr
    type(c_funptr) :: pack_region = c_null_funptr, unpack_region = c_null_funptr
  end type

  type, bind(c), public :: parareal_gang_runtime
    type(c_ptr) :: host
    integer(c_int64_t) :: layout_id
    integer(c_int32_t) :: member_index, member_count
    type(c_ptr) :: tiles
    real(c_double) :: step_time_s, exchange_latency_s, byte_time_s
    type(c_funptr) :: report_work, start_halo_exchange, finish_halo_exchange
    type(c_funptr) :: reduce_integers, send_message, receive_message, poll_halo_exchange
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

    integer(c_int32_t) function work_reporter(host, work) bind(c)
      import
      type(c_ptr), value :: host
      real(c_double), value :: work
    end function

    integer(c_int32_t) function halo_exchanger(host, halo) bind(c)
      import
      type(c_ptr), value :: host
      type(parareal_halo), intent(in), target :: halo
    end function

    integer(c_int32_t) function integer_reducer(host, reduction, values, count) bind(c)
      import
      type(c_ptr), value :: host
      integer(c_int), value :: reduction
      integer(c_int64_t), intent(inout) :: values(*)
      integer(c_int32_t), value :: count
    end function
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

  type(parareal_tile) function parareal_get_tile(gang, member_index) result(tile)
    type(parareal_gang_runtime), intent(in) :: gang
    integer(c_int32_t), intent(in) :: member_index
    type(parareal_tile), pointer :: tiles(:)
    call c_f_pointer(gang%tiles, tiles, [gang%member_count])
    tile = tiles(member_index + 1)
  end function

  integer function parareal_report_work(gang, work) result(status)
    type(parareal_gang_runtime), intent(in) :: gang
    real(c_double), intent(in) :: work
    procedure(work_reporter), pointer :: reporter
    call c_f_procpointer(gang%report_work, reporter)
    status = reporter(gang%host, work)
  end function

  ! `target` keeps the compiler from assuming that the array behind halo%values stays unchanged.
  integer function parareal_start_halo_exchange(gang, halo) result(status)
    type(parareal_gang_runtime), intent(in) :: gang
    type(parareal_halo), intent(in), target :: halo
    procedure(halo_exchanger), pointer :: exchanger
    call c_f_procpointer(gang%start_halo_exchange, exchanger)
    status = exchanger(gang%host, halo)
  end function

  integer function parareal_finish_halo_exchange(gang, halo) result(status)
    type(parareal_gang_runtime), intent(in) :: gang
    type(parareal_halo), intent(in), target :: halo
    procedure(halo_exchanger), pointer :: exchanger
    call c_f_procpointer(gang%finish_halo_exchange, exchanger)
    status = exchanger(gang%host, halo)
  end function

  integer function parareal_exchange_halo(gang, halo) result(status)
    type(parareal_gang_runtime), intent(in) :: gang
    type(parareal_halo), intent(in), target :: halo
    status = parareal_start_halo_exchange(gang, halo)
    if (status == 0) status = parareal_finish_halo_exchange(gang, halo)
  end function

  integer function parareal_reduce_integers(gang, reduction, values) result(status)
    type(parareal_gang_runtime), intent(in) :: gang
    integer(c_int), intent(in) :: reduction
    integer(c_int64_t), intent(inout) :: values(:)
    procedure(integer_reducer), pointer :: reducer
    call c_f_procpointer(gang%reduce_integers, reducer)
    status = reducer(gang%host, reduction, values, size(values))
  end function

end module
