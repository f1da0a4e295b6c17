#pragma once

#include <set>

#include "sidecar/inspection.h"
#include "sidecar/socket.h"

// Socket options (RFC 6458, 8). Each is honoured, or fails, or is accepted with a complaint. docs/exec.md has the list.
namespace hitless::exec {

// Logs each sentence once.
class Complaints {
 public:
  void Add(const std::string& sentence) {
    constexpr size_t kMost = 1000;
    if (made_.size() < kMost && made_.insert(sentence).second) Log("{}", sentence);
  }

 private:
  std::set<std::string> made_;
};

struct OptionCall {
  Socket& socket;
  Commons& commons;
  Complaints& complaints;
  client::Client* gateway;  // null once the program has handed over
  int level;
  int name;
  Bytes value;  // the caller's buffer; a get leaves the answer there
};

// Each returns an errno, or zero.
int SetOption(OptionCall& call);
int GetOption(OptionCall& call);

}  // namespace hitless::exec
