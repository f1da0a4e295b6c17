#include "agent/readers.h"

namespace hitless::exec {

void Readers::OnGiven(Goroutine reader, int socket, std::atomic<Work>* mark) {
  if (!marks_.try_emplace({socket, reader}, mark).second) *mark = Work{};
  sockets_.emplace(reader, socket);
}

void Readers::OnAsks(Goroutine reader, int socket) {
  EndWork(reader, socket);
  EndWork(reader, kClosed);
  for (auto each = marks_.lower_bound({socket, 0}); each != marks_.end() && each->first.first == socket; ++each) {
    suspects_.insert(each->first.second);
  }
}

void Readers::OnClosed(int socket) {
  EndWork(kUnnamed, socket);
  for (auto each = marks_.lower_bound({socket, 0}); each != marks_.end() && each->first.first == socket;) {
    const Goroutine reader = each->first.second;
    OnGiven(reader, kClosed, each->second);
    suspects_.insert(reader);
    sockets_.erase({reader, socket});
    each = marks_.erase(each);
  }
}

void Readers::OnEnded(Goroutine reader) {
  for (auto each = sockets_.lower_bound({reader, kClosed}); each != sockets_.end() && each->first == reader;) {
    EndWork(reader, (each++)->second);
  }
}

void Readers::EndWork(Goroutine reader, int socket) {
  const auto ended = marks_.extract({socket, reader});
  if (!ended) return;
  *ended.mapped() = Work{};
  sockets_.erase({reader, socket});
  const auto other = sockets_.lower_bound({reader, kClosed});
  if (other == sockets_.end() || other->first != reader) suspects_.erase(reader);
}

}  // namespace hitless::exec
