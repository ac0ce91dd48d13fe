! One rank of the Fortran test, built once for each of BINDING_header, BINDING_module and BINDING_f08. It runs with at
! least 3 ranks and RANKSCAN_MPI_EXECUTE=all. fortran_test_support.c has the C functions.
#ifdef BINDING_f08
#define HANDLE(name) type(name)
#else
#define HANDLE(name) integer
#endif

module fortran_test_cases
  use, intrinsic :: iso_c_binding
#if defined(BINDING_f08)
  use mpi_f08
#elif defined(BINDING_module)
  use mpi
#endif
  implicit none
#ifdef BINDING_header
  include 'mpif.h'
#endif
  integer :: rank, rank_count, ierror

  interface
    subroutine check_executed_count(expected_count) bind(C)
      import :: c_int
      integer(c_int), value :: expected_count
    end subroutine
    subroutine run_calls_in_c(digit_map, total) bind(C)
      import :: c_int
      integer(c_int) :: digit_map(2), total
    end subroutine
  end interface

contains

  ! The operands are the maps x -> operand(1) * x + operand(2).
#ifdef BINDING_f08
  subroutine compose_maps(lower_address, upper_address, element_count, datatype)
    type(c_ptr), value :: lower_address, upper_address
    integer, pointer :: lower(:), upper(:)
#else
  subroutine compose_maps(lower, upper, element_count, datatype)
    integer :: lower(2), upper(2)
#endif
    integer :: element_count
    HANDLE(MPI_Datatype) :: datatype
#ifdef BINDING_f08
    call c_f_pointer(lower_address, lower, [2])
    call c_f_pointer(upper_address, upper, [2])
#endif
    if (element_count /= 2 .or. datatype /= MPI_INTEGER) error stop 'wrong operator arguments'
    upper = [upper(1) * lower(1), upper(1) * lower(2) + upper(2)]
  end subroutine

  subroutine test_collectives_accept_fortran_types()
    integer(8) :: offset
    real :: maximum
    double precision :: pair(2)
    complex(8) :: total, power
    logical :: flags(2)
    offset = -1
    call MPI_Exscan(2_8**40, offset, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD, ierror)
    if (offset /= merge(-1_8, rank * 2_8**40, rank == 0)) error stop 'wrong MPI_Exscan'
    call MPI_Reduce(real(rank), maximum, 1, MPI_REAL, MPI_MAX, 1, MPI_COMM_WORLD, ierror)
    if (rank == 1 .and. nint(maximum) /= rank_count - 1) error stop 'wrong MPI_Reduce'
    total = (1, -2)
    call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_COMPLEX, MPI_SUM, MPI_COMM_WORLD, ierror)
    if (abs(total - rank_count * (1d0, -2d0)) > 0) error stop 'wrong complex sum'
    call MPI_Scan((0d0, 1d0), power, 1, MPI_DOUBLE_COMPLEX, MPI_PROD, MPI_COMM_WORLD, ierror)
    if (abs(power - (0d0, 1d0)**(rank + 1)) > 0) error stop 'wrong complex product'
    pair = [merge(5d0, 0d0, rank == 1), dble(rank)]
    call MPI_Allreduce(MPI_IN_PLACE, pair, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, MPI_COMM_WORLD, ierror)
    if (any(nint(pair) /= [5, 1])) error stop 'wrong MPI_MAXLOC'
    ierror = -1
    call MPI_Allreduce([.true., rank /= 2], flags, 2, MPI_LOGICAL, MPI_LAND, MPI_COMM_WORLD, ierror)
    if (.not. flags(1) .or. flags(2) .or. ierror /= MPI_SUCCESS) error stop 'wrong MPI_LAND'
    call check_executed_count(6)
#ifdef BINDING_f08
    call MPI_Allreduce(MPI_IN_PLACE, flags, 2, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD)
    call check_executed_count(1)
#endif
  end subroutine

  subroutine test_nonblocking_collectives()
    double precision, volatile :: input, outputs(4)
    HANDLE(MPI_Request) :: requests(4)
    input = 2
    outputs = 0
    call MPI_Iexscan(input, outputs(1), 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, requests(1), ierror)
    call MPI_Iscan(input, outputs(2), 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, requests(2), ierror)
    call MPI_Ireduce(input, outputs(3), 1, MPI_REAL8, MPI_SUM, 1, MPI_COMM_WORLD, requests(3), ierror)
    call MPI_Iallreduce(input, outputs(4), 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, requests(4), ierror)
    call MPI_Waitall(4, requests, MPI_STATUSES_IGNORE, ierror)
    if (any(nint(outputs) /= 2 * [rank, rank + 1, merge(rank_count, 0, rank == 1), rank_count])) then
      error stop 'wrong nonblocking result'
    end if
    call check_executed_count(4)
  end subroutine

  subroutine test_fortran_calls_and_operators_match_those_of_c()
    integer :: digit_map(2), total, index
    HANDLE(MPI_Op) :: compose
    digit_map = [10, rank + 1]
    total = 1
    if (rank == 1) then
      call run_calls_in_c(digit_map, total)
    else
      call MPI_Op_create(compose_maps, .false., compose, ierror)
      call MPI_Scan(MPI_IN_PLACE, digit_map, 2, MPI_INTEGER, compose, MPI_COMM_WORLD, ierror)
      call MPI_Op_free(compose, ierror)
      call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
    end if
    if (digit_map(2) /= sum([(index * 10**(rank + 1 - index), index = 1, rank + 1)])) error stop 'wrong rank order'
    if (total /= rank_count) error stop 'wrong mixed-language sum'
    call check_executed_count(2)
  end subroutine

end module

program fortran_test
  use fortran_test_cases
  implicit none
  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)
  call test_collectives_accept_fortran_types()
  call test_nonblocking_collectives()
  call test_fortran_calls_and_operators_match_those_of_c()
  call MPI_Finalize(ierror)
end program
