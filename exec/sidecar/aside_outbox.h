#pragma once

#include <deque>

#include "aside/store.h"
#include "base/time.h"

namespace hitless::exec {

struct Context;

// Gets set-aside messages to the pair. What no gateway takes goes into a file on this machine, from which a sidecar
// passes it on when one does. What the file cannot take either is logged whole.
class AsideOutbox {
 public:
  explicit AsideOutbox(Context& context) : context_(context) {}

  void Add(std::vector<aside::Item> items) { AddInPieces(std::move(items), {}); }
  void Withdraw(const std::vector<std::string>& names);
  void Turn();
  void PassFileOn();
  void Close();

  bool empty() const { return unconfirmed_.empty(); }
  bool has_failed() const { return has_failed_; }  // Some message is only in the log.

 private:
  struct Request {
    mailbox::AsideChange change;
    uint64_t number = 0;
    Instant sent_at;
    bool is_on_file = false;
  };

  void AddInPieces(std::vector<aside::Item> items, const Request& pattern);
  void Send(Request request);
  void PutOnFile(Request& request);
  aside::Store* OpenStore();

  Context& context_;
  std::deque<Request> unconfirmed_;
  std::optional<aside::Store> store_;
  Instant next_look_ = kLongAgo;
  bool has_failed_ = false;
};

}  // namespace hitless::exec
