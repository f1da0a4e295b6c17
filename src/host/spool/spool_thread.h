#pragma once

#include <future>

#include "host/retained/hand_in.h"
#include "host/spool/courier.h"
#include "host/spool/timed_folder.h"
#include "spool/shelf.h"

namespace hitless::host {

// Runs a machine's spool::Shelf where it holds up no traffic, and carries its calls to the primary. Before it is
// destroyed, it finishes writing.
class SpoolThread {
 public:
  using TakeOffer = std::function<ArchiveOfferReply(ArchiveOffer)>;
  // While it lives, it takes the offers of retained reads that couriers bring to a primary.
  class OfferDesk {
   public:
    OfferDesk(SpoolThread& thread, TakeOffer take) : thread_(thread) { thread_.SetTakeOffer(std::move(take)); }
    OfferDesk(const OfferDesk&) = delete;
    ~OfferDesk() { thread_.SetTakeOffer(nullptr); }

   private:
    SpoolThread& thread_;
  };

  // `report` is called on that thread.
  SpoolThread(std::filesystem::path folder, EventLog& log, std::function<void(spool::Report)> report);
  ~SpoolThread() { courier_.Stop(); }

  void SetPair(const Config& config, bool is_spare = false) { courier_.SetPair(config, is_spare); }
  void Push(spool::Order order) { worker_.Push(std::move(order)); }
  // For any thread. It gives an encoded spool::Excerpt.
  std::future<std::optional<Bytes>> Excerpt(spool::SpoolId id, uint32_t from);

 private:
  struct NextStep {};
  using Job = std::variant<NextStep, spool::Order, std::function<void()>>;

  void Work(std::span<Job> jobs);
  void Execute(spool::Order order);
  void Report();
  void SetTakeOffer(TakeOffer take);

  TimedFolder folder_;
  spool::Shelf shelf_;
  const std::function<void(spool::Report)> report_;
  std::mutex mutex_;  // for the next
  TakeOffer take_offer_;
  bool is_primary_ = false;
  std::vector<spool::Report::Answer> replies_;  // to offers
  Courier courier_;
  Worker<Job> worker_;
};

}  // namespace hitless::host
