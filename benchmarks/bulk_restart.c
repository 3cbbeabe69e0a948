// A command model with a large restart directory: bulk_restart START_STEP END_STEP SIZE_MIB.
// Each step rewrites the four files of restart/ in place, as a function of their content. They have
// SIZE_MIB in all after step 0, and 1 MiB after any later step, which bounds the disk space.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kFileCount = 4, kBlockWordCount = 1 << 15 };

static int advance_step(long step_index, off_t size_bytes) {
  static uint64_t block[kBlockWordCount];
  memset(block, 0, sizeof(block));
  uint64_t hash = step_index;
  mkdir("restart", 0777);
  for (int file_index = 0; file_index < kFileCount; ++file_index) {
    char path[32];
    snprintf(path, sizeof(path), "restart/part_%d.bin", file_index);
    const int file = open(path, O_RDWR | O_CREAT, 0666);
    if (file < 0) return 1;
    for (off_t offset = 0;; offset += sizeof(block)) {
      if (pread(file, block, sizeof(block), offset) <= 0 && offset >= size_bytes) break;
      for (int index = 0; index < kBlockWordCount; ++index)
        block[index] = hash = (hash ^ (hash >> 29) ^ block[index]) * 0x9e3779b97f4a7c15U + 1;
      if (offset < size_bytes && pwrite(file, block, sizeof(block), offset) != sizeof(block))
        return 1;
    }
    if (ftruncate(file, size_bytes) != 0 || close(file) != 0) return 1;
  }
  char name[32];
  snprintf(name, sizeof(name), "hash_%ld.txt", step_index);
  FILE* output = fopen(name, "w");
  if (output == NULL) return 1;
  fprintf(output, "%016llx\n", (unsigned long long)hash);
  return fclose(output) != 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  for (long step_index = atol(arguments[1]); step_index < atol(arguments[2]); ++step_index) {
    const off_t size_mib = step_index == 0 ? atol(arguments[3]) : 1;
    if (advance_step(step_index, (size_mib << 20) / kFileCount) != 0) return 1;
  }
  return 0;
}
