// An epoll echo on port 7000, with a one-to-one SCTP socket for each association.
//
//   hitless-exec-echo [write|stdio|tcp LEDGER]
//
// With a ledger, it enters each message's number there before it answers. That is a file, or a TCP port on the loopback
// at which each entry is acknowledged with one byte.
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <functional>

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
  FILE* const file = fopen(where, "a");
  if (!file) return nullptr;
  if (way == "stdio")
    return [file](const std::string& line) { return fputs(line.c_str(), file) >= 0 && !fflush(file); };
  return [file](const std::string& line) { return write(fileno(file), line.data(), line.size()) > 0; };
}

void Watch(int epoll, int descriptor) {
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
}

}  // namespace

int main(int count, char** arguments) {
  const Ledger enter = count == 3 ? OpenLedger(arguments[1], arguments[2]) : nullptr;
  if (count != 1 && !enter) return 1;
  const int listener = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP), epoll = epoll_create1(0);
  const sockaddr_in address{AF_INET, htons(kPort)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 1;
  if (listen(listener, SOMAXCONN) != 0) return 1;
  Watch(epoll, listener);
  std::array<epoll_event, 256> events{};
  std::array<char, 4096> message{};
  for (;;) {
    for (int i = 0, ready = epoll_wait(epoll, events.data(), events.size(), -1); i < ready; ++i) {
      const int descriptor = events[i].data.fd;
      if (descriptor == listener) {
        Watch(epoll, accept(listener, nullptr, nullptr));
        continue;
      }
      const ssize_t size = recv(descriptor, message.data(), message.size(), 0);
      uint32_t number = 0;
      std::memcpy(&number, &message[kNumberAt], sizeof number);
      if (size > 0 && enter && !enter(fmt::format("{}\n", ntohl(number)))) return 1;
      if (size <= 0 || send(descriptor, message.data(), size, MSG_NOSIGNAL) < 0) close(descriptor);
    }
  }
}
