#include "fence/held_output.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>

namespace hitless::exec {
namespace {

bool WriteWhole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd watch{STDERR_FILENO, POLLOUT};
      poll(&watch, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

std::string Marked(std::string_view mark, std::string_view text, bool& in_marked_line) {
  std::string marked;
  for (const char each : text) {
    if (!in_marked_line) marked += mark;
    marked += each;
    in_marked_line = each != '\n';
  }
  return marked;
}

}  // namespace

void HeldOutput::Salvage(const FenceCommons& commons) {
  std::string text;
  for (uint64_t at = commons.output_passed; at < commons.output_taken; ++at)
    text += commons.output[at % commons.output.size()];
  if (!text.empty() && !text.ends_with('\n')) text += '\n';
  bool in_marked_line = false;
  WriteWhole(Marked(kInDoubt, text, in_marked_line));
}

size_t HeldOutput::room() const {
  return has_failed_ ? 0 : commons_.output.size() - (commons_.output_taken - commons_.output_passed);
}

void HeldOutput::Hold(std::string text, uint64_t mark) {
  if (text.empty()) return;
  uint64_t taken = commons_.output_taken;
  for (const char each : text) commons_.output[taken++ % commons_.output.size()] = each;
  commons_.output_taken = taken;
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
      if (!WriteWhole(piece.undone ? Marked(kUndone, piece.text, in_marked_line_) : piece.text)) has_failed_ = true;
      commons_.output_passed += piece.text.size();
    }
  }
  end_marked_line();
}

}  // namespace hitless::exec
