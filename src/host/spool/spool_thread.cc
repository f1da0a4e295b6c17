#include "host/spool/spool_thread.h"

#include "host/spool/disk_folder.h"

namespace hitless::host {

SpoolThread::SpoolThread(std::filesystem::path folder, EventLog& log, std::function<void(spool::Report)> report)
    : folder_(std::make_shared<DiskFolder>(std::move(folder))),
      shelf_(folder_, log),
      report_(std::move(report)),
      courier_(log, [this](spool::Reply reply) { Push(std::move(reply)); }),
      worker_("spool", [this](std::span<Job> jobs) { Work(jobs); }) {}

std::future<std::optional<Bytes>> SpoolThread::Excerpt(spool::SpoolId id, uint32_t from) {
  const auto answer = std::make_shared<std::promise<std::optional<Bytes>>>();
  worker_.Push([=, this] {
    std::optional<Bytes> encoded;
    if (const std::optional<spool::Excerpt> excerpt = shelf_.ExcerptOf(id, from)) Encoder{encoded.emplace()}(*excerpt);
    answer->set_value(std::move(encoded));
  });
  return answer->get_future();
}

// Answers do not wait for the write that follows them.
void SpoolThread::Work(std::span<Job> jobs) {
  bool had_orders = false;
  for (Job& job : jobs) {
    had_orders = had_orders || !std::holds_alternative<NextStep>(job);
    if (auto* const order = std::get_if<spool::Order>(&job)) Execute(std::move(*order));
    if (const auto* const task = std::get_if<std::function<void()>>(&job)) (*task)();
  }
  if (had_orders) Report();
  if (!shelf_.wants_step()) return;
  shelf_.Step();
  Report();
  if (shelf_.wants_step()) worker_.Push(NextStep{});
}

void SpoolThread::SetTakeOffer(TakeOffer take) {
  const std::lock_guard lock(mutex_);
  take_offer_ = std::move(take);
}

void SpoolThread::Execute(spool::Order order) {
  if (const auto* const view = std::get_if<spool::View>(&order))
    is_primary_ = view->standing == spool::Standing::kPrimary;
  const auto* const call = std::get_if<spool::Call>(&order);
  ByteView message = call != nullptr ? ByteView(call->message) : ByteView();
  const std::optional<RawRecord> record = TakeRecord(message);
  std::optional<ArchiveOffer> offer = record ? DecodeRecordAs<ArchiveOffer>(*record) : std::nullopt;
  if (!offer) return shelf_.Execute(std::move(order));
  Bytes& reply = replies_.emplace_back(spool::Report::Answer{call->connection}).bytes;
  const std::lock_guard lock(mutex_);
  if (is_primary_ && take_offer_) AppendRecord(reply, take_offer_(*std::move(offer)));
}

void SpoolThread::Report() {
  spool::Report report = shelf_.TakeReport();
  std::ranges::move(std::exchange(replies_, {}), std::back_inserter(report.replies));
  if (report.call) courier_.Call(*std::exchange(report.call, std::nullopt));
  report_(std::move(report));
}

}  // namespace hitless::host
