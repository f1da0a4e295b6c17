#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <utility>

#include "base/time.h"

namespace hitless::exec {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (*this) close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }

 private:
  int number_ = -1;
};

inline Instant Now() { return Instant(std::chrono::steady_clock::now().time_since_epoch()); }

// One line on standard error, which the program shares.
template <typename... Arguments>
void Log(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string line = "hitless exec: " + fmt::format(format, std::forward<Arguments>(arguments)...) + "\n";
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace hitless::exec
