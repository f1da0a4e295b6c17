#include "host/retained/hand_in.h"

#include "host/system/clock.h"

namespace hitless::host {

// The newest first, as a mate fetches them.
ArchiveOfferReply ReplyToOffer(const ArchiveOffer& offer, const Archive& own, const Archive::Inventory& mates) {
  ArchiveOfferReply reply;
  for (const Archive::File& file : offer.files) {
    const bool is_shared = !own.HasDamaged(file) && !mates.has_unchecked &&
                           std::ranges::binary_search(mates.files, file) &&
                           !std::ranges::binary_search(mates.damaged, file);
    if (own.Lacks(file)) {
      reply.wanted = file;
    } else if (!own.Has(file) || is_shared) {
      reply.needless.push_back(file);
    }
  }
  return reply;
}

ArchiveHandIn::ArchiveHandIn(std::filesystem::path folder, EventLog& log)
    : folder_(std::move(folder)), courier_(log, [this](const spool::Reply& reply) { OnReply(reply.message); }) {}

void ArchiveHandIn::Step(const Config& config) {
  is_open_ = is_open_ || archive_.Open(Now());
  if (!is_open_ || archive_.empty() || is_calling_.exchange(true)) return;
  courier_.SetPair(config, /*is_spare=*/true);
  Offer(std::nullopt);
}

void ArchiveHandIn::Offer(const std::optional<Archive::File>& wanted) {
  ArchiveOffer offer;
  if (std::optional<Bytes> contents = wanted ? archive_.Read(*wanted) : std::nullopt) {
    offer.given = wanted;
    offer.contents = *std::move(contents);
  } else if (wanted) {
    unreadable_.insert(*wanted);  // It must not hold up the others.
  }
  std::ranges::set_difference(archive_.List(0).files, unreadable_, std::back_inserter(offer.files));
  last_given_ = offer.given;
  Bytes message;
  AppendRecord(message, offer);
  courier_.Call(std::move(message));
}

// A file that is wanted twice has found no room, and waits for the next step.
void ArchiveHandIn::OnReply(ByteView bytes) {
  const std::optional<RawRecord> record = TakeRecord(bytes);
  const auto reply = (record ? DecodeRecordAs<ArchiveOfferReply>(*record) : std::nullopt).value_or(ArchiveOfferReply());
  for (const Archive::File& file : reply.needless) archive_.Remove(file).IgnoreError();  // It is offered again.
  if (reply.wanted && reply.wanted != last_given_) return Offer(reply.wanted);
  unreadable_.clear();
  is_calling_ = false;
}

}  // namespace hitless::host
