#include "fence/held_output.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>

namespace hitless::exec {
namespace {

constexpr size_t kMostHeld = 4 << 20;

}  // namespace

size_t HeldOutput::room() const {
  return has_failed_ ? 0 : kMostHeld - (commons_.output_taken - commons_.output_passed);
}

void HeldOutput::Hold(std::string text, uint64_t mark) {
  if (text.empty()) return;
  commons_.output_taken += text.size();
  held_.push_back({std::move(text), mark});
}

void HeldOutput::Release(const OpenWork& work) {
  while (!held_.empty()) {
    const OpenWork::Fate fate = work.FateOf(held_.front().mark);
    if (fate == OpenWork::Fate::kOpen) return;
    PassOldest(fate == OpenWork::Fate::kVoid);
  }
}

void HeldOutput::PassOldest(bool undone) {
  if (!writer_.joinable()) writer_ = std::thread([this] { WriteAll(); });
  const std::lock_guard lock(mutex_);
  released_.emplace_back(std::move(held_.front())).undone = undone;
  held_.pop_front();
  changed_.notify_one();
}

void HeldOutput::Finish() {
  while (!held_.empty()) PassOldest(/*undone=*/true);
  if (!writer_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    finishing_ = true;
  }
  changed_.notify_one();
  writer_.join();
}

void HeldOutput::WriteAll() {
  const auto end_marked_line = [this] {
    if (std::exchange(in_marked_line_, false)) WriteWhole("\n");
  };
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return finishing_ || !released_.empty(); });
    if (released_.empty()) break;
    const std::deque<Piece> pieces = std::exchange(released_, {});
    lock.unlock();
    for (const Piece& piece : pieces) {
      if (!piece.undone) end_marked_line();
      WriteWhole(piece.undone ? Marked(piece) : piece.text);
      commons_.output_passed += piece.text.size();
    }
  }
  end_marked_line();
}

void HeldOutput::WriteWhole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd watch{STDERR_FILENO, POLLOUT};
      poll(&watch, 1, -1);
    } else {
      has_failed_ = true;
      return;
    }
  }
}

std::string HeldOutput::Marked(const Piece& piece) {
  std::string marked;
  for (const char each : piece.text) {
    if (!in_marked_line_) marked += kUndone;
    marked += each;
    in_marked_line_ = each != '\n';
  }
  return marked;
}

}  // namespace hitless::exec
