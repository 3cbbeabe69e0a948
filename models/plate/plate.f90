! Heat diffusion in a plate whose edges are held at 0. The three numbered parts make it splittable.
module plate
  use, intrinsic :: iso_c_binding
  use parareal_model
  implicit none
  integer, parameter :: nx = 60, ny = 40
contains
  integer(c_int32_t) function create(config, info, instance) bind(c, name="")
    type(parareal_config), intent(in) :: config
    type(parareal_model_info), intent(inout) :: info
    type(c_ptr), intent(inout) :: instance
    info%value_count = nx * ny
    info%tiling%shape = [1, ny, nx, 1]  ! 1. Declare the shape, in C's order.
    create = 0
  end function

  integer(c_int32_t) function write_initial_state(instance, state) bind(c, name="")
    type(c_ptr), value :: instance
    real(c_double), intent(out) :: state(nx, ny)
    state = 1
    write_initial_state = 0
  end function

  ! One time loop serves the whole plate and any tile, so both give the same bits.
  integer function take_steps(state, m, n, step_count, gang) result(status)
    integer, intent(in) :: m, n
    real(c_double), intent(inout) :: state(m, n)
    integer(c_int64_t), intent(in) :: step_count
    type(parareal_gang_runtime), intent(in), optional :: gang
    real(c_double), target :: t(0:m + 1, 0:n + 1)
    type(parareal_halo) :: halo
    integer(c_int64_t) :: step
    t = 0
    t(1:m, 1:n) = state
    halo = parareal_halo(depth=[1, 1], omits_corners=1, values=c_loc(t))
    status = 0
    do step = 1, step_count
      ! 2. Fill the halo before each step, and report the step's work after it.
      if (present(gang)) status = parareal_exchange_halo(gang, halo)
      if (status /= 0) return
      t(1:m, 1:n) = 0.2d0 * (t(1:m, 1:n) + (t(0:m - 1, 1:n) + t(2:m + 1, 1:n)) &
                                         + (t(1:m, 0:n - 1) + t(1:m, 2:n + 1)))
      if (present(gang)) status = parareal_report_work(gang, dble(m * n) / (nx * ny))
      if (status /= 0) return
    end do
    state = t(1:m, 1:n)
  end function

  integer(c_int32_t) function advance_fine(instance, state, first, count) bind(c, name="")
    type(c_ptr), value :: instance
    real(c_double), intent(inout) :: state(*)
    integer(c_int64_t), value :: first, count
    advance_fine = take_steps(state, nx, ny, count)
  end function

  ! 3. Advance this member's tile.
  integer(c_int32_t) function advance_tile(instance, gang, solver_index, state, first, count, work) &
      bind(c, name="")
    type(c_ptr), value :: instance
    type(parareal_gang_runtime), intent(in) :: gang
    integer(c_int32_t), value :: solver_index
    real(c_double), intent(inout) :: state(*), work
    integer(c_int64_t), value :: first, count
    type(parareal_tile) :: tile
    integer :: extents(2)
    tile = parareal_get_tile(gang, gang%member_index)
    extents = int(tile%end - tile%begin)
    advance_tile = take_steps(state, extents(2), extents(1), count, gang)
  end function

  type(c_ptr) function parareal_get_model() bind(c)
    character(6, c_char), target, save :: name = "plate" // c_null_char
    character(2, c_char), target, save :: version = "1" // c_null_char
    type(parareal_model_table), target, save :: model
    model%name = c_loc(name)
    model%version = c_loc(version)
    model%create = c_funloc(create)
    model%write_initial_state = c_funloc(write_initial_state)
    model%advance_fine = c_funloc(advance_fine)
    model%advance_tile = c_funloc(advance_tile)
    parareal_get_model = c_loc(model)
  end function
end module
