// A command model with a large restart directory: bulk_restart START_STEP SIZE_MIB. It rewrites the
// four files of restart/ in place, as a function of their content, to SIZE_MIB in all.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kFileCount = 4, kBlockWordCount = 1 << 15 };

int main(int argument_count, char** arguments) {
  static uint64_t block[kBlockWordCount];
  if (argument_count != 3) return 2;
  uint64_t hash = strtoull(arguments[1], NULL, 10);
  const off_t size_bytes = (strtoll(arguments[2], NULL, 10) << 20) / kFileCount;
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
  FILE* output = fopen("hash.txt", "w");
  if (output == NULL) return 1;
  fprintf(output, "%016llx\n", (unsigned long long)hash);
  return fclose(output) != 0;
}
