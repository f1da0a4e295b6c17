#include "fence/standard_error.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/time.h"

namespace hitless::exec {
namespace {

constexpr int kPatienceMs = 1000;
constexpr size_t kMostOwnBytes = 1 << 20;

bool AwaitRoom(int timeout_ms) {
  pollfd watch{STDERR_FILENO, POLLOUT};
  return poll(&watch, 1, timeout_ms) > 0;
}

class Printer {
 public:
  void Push(std::string text, std::function<void(bool)> then) {
    const std::lock_guard lock(mutex_);
    pieces_.push_back({std::move(text), std::move(then)});
    if (!std::exchange(has_thread_, true)) std::thread([this] { Run(); }).detach();
    changed_.notify_all();
  }

  // Returns what the reader has left, which is then no longer ours to write.
  std::string Flush() {
    std::unique_lock lock(mutex_);
    const auto has_moved = [&](uint64_t since) { return [this, since] { return writes_ != since; }; };
    while (!pieces_.empty() && changed_.wait_for(lock, kPatienceMs * 1ms, has_moved(writes_))) {
    }
    std::string rest;
    for (const Piece& piece : std::exchange(pieces_, {})) rest += piece.text.substr(piece.taken);
    ++flushes_;
    return rest;
  }

 private:
  struct Piece {
    std::string text;
    std::function<void(bool)> then;
    size_t taken = 0;
  };

  void Run() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !pieces_.empty(); });
      lock.unlock();
      const bool has_room = AwaitRoom(kPatienceMs);
      lock.lock();
      if (has_room && !pieces_.empty()) WriteSome(lock);
    }
  }

  // A pipe that has room takes PIPE_BUF bytes at once, so Flush finds no write under way.
  void WriteSome(std::unique_lock<std::mutex>& lock) {
    Piece& piece = pieces_.front();
    const std::string part = piece.text.substr(piece.taken, PIPE_BUF);
    piece.taken += part.size();
    const uint64_t flushes = flushes_;
    lock.unlock();
    const bool is_written = PrintAndWait(part);
    lock.lock();
    if (flushes != flushes_) return;
    if (!is_written || piece.taken == piece.text.size()) {
      piece.then(is_written);
      pieces_.pop_front();
    }
    ++writes_;
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Piece> pieces_;
  uint64_t writes_ = 0;
  uint64_t flushes_ = 0;
  bool has_thread_ = false;
};

Printer& printer = *new Printer;  // Its thread may outlast the destructors of statics.
const pid_t printers_process = getpid();
std::atomic<size_t> own_bytes = 0;
std::atomic<uint64_t> dropped_lines = 0;

}  // namespace

void Print(std::string text, std::function<void(bool)> then) { printer.Push(std::move(text), std::move(then)); }

void PrintOrDrop(std::string line) {
  if (getpid() != printers_process) {  // A child of fork has no such thread.
    if (AwaitRoom(kPatienceMs)) PrintAndWait(line);
  } else if (own_bytes >= kMostOwnBytes) {
    ++dropped_lines;
  } else {
    if (const uint64_t dropped = dropped_lines.exchange(0))
      line.insert(0, fmt::format("hitless exec: The log was stuck, and {} of our lines are missing.\n", dropped));
    const size_t size = line.size();
    own_bytes += size;
    Print(std::move(line), [size](bool) { own_bytes -= size; });
  }
}

void FlushStandardError() {
  const std::string rest = printer.Flush();
  if (rest.empty() || fork() != 0) return;
  close(STDIN_FILENO);
  close(STDOUT_FILENO);
  closefrom(STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  _exit(PrintAndWait(rest) ? 0 : 1);
}

bool PrintAndWait(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN || errno == EINTR) {
      AwaitRoom(-1);
    } else {
      return false;
    }
  }
  return true;
}

// As systemd.exec(5) says to find out. The variable alone may have been inherited.
bool IsStandardErrorTheJournal() {
  const char* const stream = std::getenv("JOURNAL_STREAM");
  struct stat file {};
  return stream && fstat(STDERR_FILENO, &file) == 0 && stream == fmt::format("{}:{}", file.st_dev, file.st_ino);
}

}  // namespace hitless::exec
