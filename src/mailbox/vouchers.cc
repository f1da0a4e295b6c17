#include "mailbox/vouchers.h"

#include "sctp/packets/hmac.h"

namespace hitless::mailbox {
namespace {

frame::Seal SealFields(const sctp::Secret& key, std::string_view purpose, const auto&... fields) {
  Bytes body;
  Encoder{body}(fields...);
  const sctp::Digest digest = sctp::Hmac(sctp::HmacAlgorithm::kSha256, key, {AsBytes(purpose), body});
  frame::Seal seal;
  std::copy_n(digest.begin(), seal.size(), seal.begin());
  return seal;
}

}  // namespace

frame::Seal SealOf(const frame::MailboxVoucher& voucher, const sctp::Secret& secret, const std::string& application,
                   InstanceId instance, WorkerId worker) {
  return SealFields(secret, "mailbox", application, instance, worker, voucher.offered, voucher.maybe_seen,
                    voucher.accepted, voucher.generation);
}

frame::Seal SealOf(const frame::LineageVoucher& voucher, const sctp::Secret& key, const std::string& pair) {
  return SealFields(key, "lineage", pair, voucher.lineage, voucher.former);
}

bool SealsMatch(const frame::Seal& a, const frame::Seal& b) { return sctp::DigestsMatch(a, b); }

}  // namespace hitless::mailbox
