#include "cli/spool_decoder.h"

#include "aside/open_read.h"

namespace hitless::cli {

proxy::Spooled& SpoolDecoder::spooled() {
  if (spooled_) return *spooled_;
  table_.Compact();
  return spooled_.emplace(std::exchange(table_, {}), source_);
}

void SpoolDecoder::AddCheckpoint(const sctp::AssociationInfo& association, ByteView checkpoint) {
  constexpr int64_t kWhenNoneIsGivenAgain = INT64_MAX / 2;
  to_.AddCheckpoint(association, checkpoint);
  if (association.id != AssociationId{}) return;
  while (const std::optional<mailbox::TableEntry> entry = mailbox::TakeEntry(checkpoint)) {
    if (entry->value && entry->association == AssociationId{}) table_.Put(0, entry->key, *entry->value);
    std::optional<aside::Item> read =
        source_.is_superseded ? std::nullopt : aside::DoubtIn(*entry, kWhenNoneIsGivenAgain);
    if (read && read->IsSound()) to_.AddDecoded({.item = *std::move(read)});
  }
}

void SpoolDecoder::Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& message) {
  if (!spooled().Take(association, message)) to_.Add(association, message);
}

void SpoolDecoder::Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) {
  to_.Add(association, fragment);
}

void SpoolDecoder::Add(const sctp::AssociationInfo& association, const sctp::Send& send) {
  if (!spooled().Take(association, send)) to_.Add(association, send);
}

void SpoolDecoder::End() {
  for (const proxy::Spooled::Message& message : std::move(spooled()).InOrder()) to_.AddDecoded(message);
}

}  // namespace hitless::cli
