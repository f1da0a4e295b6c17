#pragma once

#include <map>

#include "check/association_book.h"

namespace hitless::sim {

class Ledger;

// Follows every entry of the application's table, which is used as a relay would use it.
//
// A transaction opens a *request* for each letter that it sends, under that letter's association, and closes some that
// it sees. It also writes its own number under its process, and now and then a key that all workers write at once.
// Every value names its transaction, so an entry that anybody is given shows that transaction to be real.
class TableBook {
 public:
  using Name = std::pair<client::Association, uint32_t>;
  using Copy = std::map<Name, TransactionNumber>;  // what one instance, or one spool, has of the table

  TableBook(Run& run, Ledger& ledger) : run_(run), ledger_(ledger) {}

  void OnUp(const client::Up& up) { latest_ups_.emplace_back(up.association, up.outbound_streams); }
  // One of the latest that any instance has seen, with its streams. It may have ended.
  std::optional<std::pair<client::Association, uint16_t>> DrawAssociation();

  client::Entries DrawChanges(size_t process, const Copy& copy, std::span<const client::Outgoing> sends);
  void OnCommitted(Copy& copy, const client::Entries& changes, TransactionNumber transaction, uint64_t lineage,
                   const std::function<bool(client::Association)>& sees);
  void OnReal(TransactionNumber transaction);
  void OnGiven(Copy& copy, const client::Entries& entries, bool is_live);
  void OnReachedPeer(client::Association association, uint32_t letter);

  // The instance has been given a message, which the peer wrote at that time.
  void CheckHasRequests(const Copy& copy, client::Association association, Instant written) const;
  // `may_repeat` names the transactions whose changes may follow the spool's table, though it is later than they are.
  void CheckExactSpool(const Copy& copy, uint64_t lineage,
                       const std::function<bool(TransactionNumber)>& may_repeat) const;
  // Once all is at rest, the owners' copies together must be just what the real transactions have left.
  std::optional<std::string> Disagreement(std::span<const Copy* const> copies, uint64_t lineage) const;

 private:
  struct Request {
    TransactionNumber opened_in = 0;
    uint64_t lineage = 0;
    Instant reached_peer = kNever;
    bool is_opened = false;  // by a real transaction
    bool is_closed = false;  // likewise
    bool may_be_closed = false;
    bool was_in_spool = false;
  };
  struct Change {
    Name name;
    bool opens = false;
  };

  Run& run_;
  Ledger& ledger_;
  std::vector<std::pair<client::Association, uint16_t>> latest_ups_;
  std::map<Name, Request> requests_;
  std::map<TransactionNumber, std::vector<Change>> changes_;  // until it is known to be real
};

}  // namespace hitless::sim
