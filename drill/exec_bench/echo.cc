// An echo on port 7000, with a one-to-one SCTP socket for each association.
//
//   hitless-exec-echo epoll|threads [write|stdio|tcp|mapping LEDGER]
//
// With a ledger, it enters each message's number there before it answers. That is a file, or a TCP port on the loopback
// at which each entry is acknowledged with one byte. With `mapping` the file is only mapped, as Java maps its counters.
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <functional>
#include <thread>

namespace {

constexpr uint16_t kPort = 7000;
constexpr size_t kNumberAt = 100;

using Ledger = std::function<bool(const std::string& line)>;

Ledger OpenLedger(std::string_view way, const char* where) {
  if (way == "tcp") {
    const int server = socket(AF_INET, SOCK_STREAM, 0);
    const sockaddr_in address{AF_INET, htons(std::stoi(where)), {htonl(INADDR_LOOPBACK)}};
    if (connect(server, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return nullptr;
    return [server](const std::string& line) {
      char acknowledgement = 0;
      return send(server, line.data(), line.size(), 0) > 0 && recv(server, &acknowledgement, 1, 0) == 1;
    };
  }
  FILE* const file = fopen(where, "a+");
  if (!file) return nullptr;
  if (way == "mapping") {
    if (mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fileno(file), 0) == MAP_FAILED) return nullptr;
    return [](const std::string&) { return true; };
  }
  if (way == "stdio")
    return [file](const std::string& line) { return fputs(line.c_str(), file) >= 0 && !fflush(file); };
  return [file](const std::string& line) { return write(fileno(file), line.data(), line.size()) > 0; };
}

void Watch(int epoll, int descriptor) {
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
}

// Returns false at the end of the association, which it then closes.
bool Echo(int descriptor, const Ledger& enter) {
  std::array<char, 4096> message;
  const ssize_t size = recv(descriptor, message.data(), message.size(), 0);
  uint32_t number = 0;
  std::memcpy(&number, &message[kNumberAt], sizeof number);
  if (size > 0 && enter && !enter(fmt::format("{}\n", ntohl(number)))) _exit(1);
  if (size > 0 && send(descriptor, message.data(), size, MSG_NOSIGNAL) >= 0) return true;
  close(descriptor);
  return false;
}

[[noreturn]] void ServeWithEpoll(int listener, const Ledger& enter) {
  const int epoll = epoll_create1(0);
  Watch(epoll, listener);
  for (std::array<epoll_event, 256> events{};;) {
    for (int i = 0, ready = epoll_wait(epoll, events.data(), events.size(), -1); i < ready; ++i) {
      if (events[i].data.fd == listener) {
        Watch(epoll, accept(listener, nullptr, nullptr));
      } else {
        Echo(events[i].data.fd, enter);
      }
    }
  }
}

[[noreturn]] void ServeWithThreads(int listener, const Ledger& enter) {
  for (;;) {
    std::thread([&enter, descriptor = accept(listener, nullptr, nullptr)] {
      while (Echo(descriptor, enter)) {
      }
    }).detach();
  }
}

}  // namespace

int main(int count, char** arguments) {
  const Ledger enter = count == 4 ? OpenLedger(arguments[2], arguments[3]) : nullptr;
  if (count != 2 && !enter) return 1;
  const int listener = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  const sockaddr_in address{AF_INET, htons(kPort)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 1;
  if (listen(listener, SOMAXCONN) != 0) return 1;
  arguments[1] == std::string_view("threads") ? ServeWithThreads(listener, enter) : ServeWithEpoll(listener, enter);
}
