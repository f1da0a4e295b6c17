#include "application/schedule.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

namespace hitless::drill {

std::span<const peer::Entry> MapSchedule(const std::string& path) {
  const size_t size = std::filesystem::file_size(path);
  if (size == 0) return {};
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  void* const memory = mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map " + path);
  close(file);
  madvise(memory, size, MADV_SEQUENTIAL);
  return {static_cast<const peer::Entry*>(memory), size / sizeof(peer::Entry)};
}

}  // namespace hitless::drill
