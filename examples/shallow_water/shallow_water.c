/* Rotating shallow water on a doubly periodic square, as an ordinary MPI program:
 *
 *   mpirun -n RANKS shallow_water SETTINGS
 *
 * It starts from a mound of water or from start.nc, writes mean_STEP.nc at the end of each
 * averaging period, and writes restart.nc when it ends. Like many ocean models, it does not save a
 * partial mean in its restart file, and it stamps its files with the wall clock. Each rank has a
 * band of rows of an Arakawa C grid. */
#include <math.h>
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { HEIGHT, X_VELOCITY, Y_VELOCITY, FIELD_COUNT };
static const char* const FIELD_NAMES[FIELD_COUNT] = {"height", "x_velocity", "y_velocity"};
static const char* const TITLE = "Rotating shallow water";
static const double CELL_SIZE_M = 5000;
static const double DEPTH_M = 50;
static const double GRAVITY_M_S2 = 9.81;
static const double CORIOLIS_PER_S = 1e-4;

typedef struct {
  int size; /* Of the grid, in cells along each axis. */
  int rank;
  int rank_count;
  int first_row;
  int row_count;
  double dt_s;
  double viscosity_m2_s;
  long step_index;
  /* Each has the rows 1 to row_count, between two halo rows. */
  double* fields[FIELD_COUNT];
  double* scratch;
} Model;

static void abort_run(const char* subject, const char* cause) {
  fprintf(stderr, "fatal error: %s: %s\n", subject, cause);
  MPI_Abort(MPI_COMM_WORLD, 1);
  exit(1);
}

static void check_netcdf(int status, const char* path) {
  if (status != NC_NOERR) abort_run(path, nc_strerror(status));
}

/* Each line of the file is a name and a number. */
static double read_setting(const char* path, const char* name) {
  FILE* file = fopen(path, "r");
  if (file == NULL) abort_run(path, "cannot open the settings");
  char word[64], number[64];
  while (fscanf(file, "%63s %63s", word, number) == 2) {
    if (strcmp(word, name) != 0) continue;
    fclose(file);
    return strtod(number, NULL);
  }
  abort_run(name, "the setting is missing");
  return 0;
}

static double* allocate_rows(const Model* model, int row_count) {
  double* values = calloc((size_t)row_count * model->size, sizeof(double));
  if (values == NULL) abort_run("grid_size", "out of memory");
  return values;
}

static int get_first_row(const Model* model, int rank) {
  return model->size * rank / model->rank_count;
}

static void exchange_halos(const Model* model, double* field) {
  const int size = model->size;
  const int next = (model->rank + 1) % model->rank_count;
  const int previous = (model->rank + model->rank_count - 1) % model->rank_count;
  double* last_row = field + (size_t)model->row_count * size;
  MPI_Sendrecv(last_row, size, MPI_DOUBLE, next, 0, field, size, MPI_DOUBLE, previous, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Sendrecv(field + size, size, MPI_DOUBLE, previous, 1, last_row + size, size, MPI_DOUBLE, next,
               1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Sets one field to its value after a step, from the latest values of all fields:
 *   dh/dt = -d((H + h) u)/dx - d((H + h) v)/dy + nu laplace(h)
 *   du/dt = -g dh/dx + f v + nu laplace(u),   dv/dt = -g dh/dy - f u + nu laplace(v) */
static void advance_field(Model* model, int field_index) {
  const int size = model->size;
  const double* h = model->fields[HEIGHT];
  const double* u = model->fields[X_VELOCITY];
  const double* v = model->fields[Y_VELOCITY];
  double* field = model->fields[field_index];
  for (int row = 1; row <= model->row_count; ++row) {
    for (int column = 0; column < size; ++column) {
      const int cell = row * size + column, north = cell + size, south = cell - size;
      const int east = column == size - 1 ? cell + 1 - size : cell + 1;
      const int west = column == 0 ? cell - 1 + size : cell - 1;
      double tendency = model->viscosity_m2_s / (CELL_SIZE_M * CELL_SIZE_M) *
                        (field[east] + field[west] + field[north] + field[south] - 4 * field[cell]);
      if (field_index == HEIGHT) {
        const double depth = DEPTH_M + h[cell] / 2;
        tendency -= ((depth + h[east] / 2) * u[east] - (depth + h[west] / 2) * u[cell] +
                     (depth + h[north] / 2) * v[north] - (depth + h[south] / 2) * v[cell]) /
                    CELL_SIZE_M;
      } else if (field_index == X_VELOCITY) {
        tendency += CORIOLIS_PER_S * (v[cell] + v[west] + v[north] + v[west + size]) / 4 -
                    GRAVITY_M_S2 * (h[cell] - h[west]) / CELL_SIZE_M;
      } else {
        tendency -= CORIOLIS_PER_S * (u[cell] + u[east] + u[south] + u[east - size]) / 4 +
                    GRAVITY_M_S2 * (h[cell] - h[south]) / CELL_SIZE_M;
      }
      model->scratch[cell] = field[cell] + model->dt_s * tendency;
    }
  }
  model->fields[field_index] = model->scratch;
  model->scratch = field;
  exchange_halos(model, model->fields[field_index]);
}

static void set_initial_state(Model* model) {
  for (int row = 0; row < model->row_count; ++row) {
    for (int column = 0; column < model->size; ++column) {
      const double x = (double)column / model->size - 0.4;
      const double y = (double)(model->first_row + row) / model->size - 0.5;
      model->fields[HEIGHT][(row + 1) * model->size + column] = 1 / (1 + 200 * (x * x + y * y));
    }
  }
}

static void read_restart(Model* model, const char* path) {
  int file, variable;
  double time_s;
  const size_t start[] = {model->first_row, 0}, count[] = {model->row_count, model->size};
  check_netcdf(nc_open(path, NC_NOWRITE, &file), path);
  check_netcdf(nc_inq_varid(file, "time", &variable), path);
  check_netcdf(nc_get_var_double(file, variable, &time_s), path);
  model->step_index = lround(time_s / model->dt_s);
  for (int index = 0; index < FIELD_COUNT; ++index) {
    check_netcdf(nc_inq_varid(file, FIELD_NAMES[index], &variable), path);
    check_netcdf(
        nc_get_vara_double(file, variable, start, count, model->fields[index] + model->size), path);
  }
  check_netcdf(nc_close(file), path);
}

/* Rank 0 writes the time and the first `field_count` of `fields`. */
static void write_file(const Model* model, const char* path, double* const* fields,
                       int field_count) {
  if (model->rank != 0) {
    for (int index = 0; index < field_count; ++index) {
      MPI_Send(fields[index] + model->size, model->row_count * model->size, MPI_DOUBLE, 0, 2,
               MPI_COMM_WORLD);
    }
    return;
  }
  int file, dimensions[2], time_variable, variables[FIELD_COUNT];
  const double time_s = model->dt_s * (double)model->step_index;
  check_netcdf(nc_create(path, NC_CLOBBER | NC_64BIT_OFFSET, &file), path);
  check_netcdf(nc_set_fill(file, NC_NOFILL, NULL), path);
  const time_t wall_time = time(NULL);
  char history[64];
  const size_t history_length = strftime(history, sizeof(history), "%A %c", localtime(&wall_time));
  check_netcdf(nc_put_att_text(file, NC_GLOBAL, "history", history_length, history), path);
  check_netcdf(nc_put_att_text(file, NC_GLOBAL, "title", strlen(TITLE), TITLE), path);
  check_netcdf(nc_def_dim(file, "y", model->size, &dimensions[0]), path);
  check_netcdf(nc_def_dim(file, "x", model->size, &dimensions[1]), path);
  check_netcdf(nc_def_var(file, "time", NC_DOUBLE, 0, NULL, &time_variable), path);
  for (int index = 0; index < field_count; ++index)
    check_netcdf(nc_def_var(file, FIELD_NAMES[index], NC_DOUBLE, 2, dimensions, &variables[index]),
                 path);
  check_netcdf(nc_enddef(file), path);
  check_netcdf(nc_put_var_double(file, time_variable, &time_s), path);
  double* values = allocate_rows(model, model->size);
  for (int index = 0; index < field_count; ++index) {
    memcpy(values, fields[index] + model->size, sizeof(double) * model->row_count * model->size);
    for (int rank = 1; rank < model->rank_count; ++rank) {
      const int offset = get_first_row(model, rank) * model->size;
      MPI_Recv(values + offset, model->size * model->size - offset, MPI_DOUBLE, rank, 2,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    check_netcdf(nc_put_var_double(file, variables[index], values), path);
  }
  free(values);
  check_netcdf(nc_close(file), path);
}

static void advance_model(Model* model, long step_count, long mean_steps) {
  const size_t value_count = (size_t)(model->row_count + 2) * model->size;
  double* mean = allocate_rows(model, model->row_count + 2);
  for (int index = 0; index < FIELD_COUNT; ++index) exchange_halos(model, model->fields[index]);
  const double start_time_s = MPI_Wtime();
  for (long step = 0; step < step_count; ++step) {
    for (int index = 0; index < FIELD_COUNT; ++index) advance_field(model, index);
    for (size_t cell = 0; cell < value_count; ++cell)
      mean[cell] += model->fields[HEIGHT][cell] * (1 / (double)mean_steps);
    if (++model->step_index % mean_steps != 0) continue;
    char path[64];
    snprintf(path, sizeof(path), "mean_%010ld.nc", model->step_index);
    write_file(model, path, &mean, 1);
    memset(mean, 0, value_count * sizeof(double));
    if (model->rank == 0) printf("step %ld: wrote %s\n", model->step_index, path);
    fflush(stdout);
  }
  if (model->rank == 0) printf("the steps took %.2f s\n", MPI_Wtime() - start_time_s);
  free(mean);
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count != 2) abort_run("usage", "shallow_water SETTINGS");
  const char* path = arguments[1];
  Model model = {.size = (int)read_setting(path, "grid_size"),
                 .dt_s = read_setting(path, "dt_s"),
                 .viscosity_m2_s = read_setting(path, "viscosity_m2_s")};
  MPI_Comm_rank(MPI_COMM_WORLD, &model.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &model.rank_count);
  if (model.size < model.rank_count) abort_run("grid_size", "expected a row for each rank");
  model.first_row = get_first_row(&model, model.rank);
  model.row_count = get_first_row(&model, model.rank + 1) - model.first_row;
  for (int index = 0; index < FIELD_COUNT; ++index)
    model.fields[index] = allocate_rows(&model, model.row_count + 2);
  model.scratch = allocate_rows(&model, model.row_count + 2);

  if (read_setting(path, "reads_restart") != 0) {
    read_restart(&model, "start.nc");
  } else {
    set_initial_state(&model);
  }
  advance_model(&model, (long)read_setting(path, "step_count"),
                (long)read_setting(path, "mean_steps"));
  write_file(&model, "restart.nc", model.fields, FIELD_COUNT);
  if (model.rank == 0) puts("run completed");
  MPI_Finalize();
  return 0;
}
