#include "console.h"

#include <fcntl.h>
#include <sys/signalfd.h>

#include <csignal>

#include "require.h"

namespace hitless::peer {

// A FIFO is opened for writing too, so that it never ends as writers come and go.
Console::Console(const std::string& fifo_path)
    : input_(fifo_path.empty() ? STDIN_FILENO : Require(open(fifo_path.c_str(), O_RDWR), fifo_path)) {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t quitting;
  sigemptyset(&quitting);
  sigaddset(&quitting, SIGINT);
  sigaddset(&quitting, SIGTERM);
  sigprocmask(SIG_BLOCK, &quitting, nullptr);
  signals_ = Require(signalfd(-1, &quitting, 0), "signalfd");
}

std::vector<std::string> Console::ReadLines() {
  char bytes[4096];
  const ssize_t size = read(input_, bytes, sizeof bytes);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return {};
  if (size <= 0) return {"quit"};
  unfinished_.append(bytes, size);
  std::vector<std::string> lines;
  for (size_t end; (end = unfinished_.find('\n')) != std::string::npos; unfinished_.erase(0, end + 1)) {
    lines.push_back(unfinished_.substr(0, end));
  }
  if (unfinished_.size() > sizeof bytes) Fail("a command is too long");
  return lines;
}

void Console::Print(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

}  // namespace hitless::peer
