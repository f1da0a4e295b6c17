#include "spool/notices.h"

namespace hitless::spool {
namespace {

Index NoticeOf(SpoolId lost, const std::string& application) {
  const SpoolId id{Crc64(AsBytes(application), DigestOf(Mark::kNotice, lost).value)};
  const Lineage lineage{.cluster_id = static_cast<uint32_t>(lost.value) | 1};
  return {.label = {.id = id, .application = application, .lineage = lineage, .epoch = Epoch{1}},
          .head = Head{.is_salvaged = true}};
}

}  // namespace

SpoolId IdOfNotice(const std::string& application, const Lineage& lineage) {
  return {Crc64(AsBytes(application), DigestOf(Mark::kNotice, {lineage.number()}).value)};
}

void GiveNotice(Collection& collection, const std::string& application, const Lineage& lineage) {
  const SpoolId id = IdOfNotice(application, lineage);
  if (collection.Find(id) != nullptr) return;
  collection.Add({.label = {.id = id, .application = application, .lineage = lineage, .epoch = Epoch{1}},
                  .head = Head{.is_salvaged = true}},
                 {});
}

bool IsPartOf(const mailbox::Seal& seal, const Label& label) {
  const mailbox::Seal::Share* const share = seal.Find(label.application);
  return IsNotice(label) || (share != nullptr && std::ranges::count(share->spools, label.id) > 0);
}

// A seal names it, or it was read from another machine's copy while this one was away.
bool Notices::IsAccountedFor(SpoolId id) const {
  for (const mailbox::Seal& seal : disposal_.releases().seals().all()) {
    for (const mailbox::Seal::Share& share : seal.shares) {
      if (std::ranges::count(share.spools, id) > 0) return true;
    }
  }
  return std::ranges::any_of(disposal_.releases().pieces(), [&](const auto& entry) {
    return std::ranges::count(entry.second.names->spools, DigestOf(Mark::kRead, id)) > 0;
  });
}

void Notices::Give(const std::set<std::string>& applications) {
  std::vector<Index> notices;
  for (const auto& [id, spool] : collection_.spools()) {
    if (!spool.index.label.application.empty() || spool.is_finished || IsAccountedFor(id) || !collection_.IsGivenUp(id))
      continue;
    for (const std::string& application : applications) notices.push_back(NoticeOf(id, application));
  }
  for (Index& notice : notices) {
    const bool is_new = given_.insert(notice.label.id).second && collection_.Find(notice.label.id) == nullptr;
    if (is_new && !disposal_.IsFinished(notice.label, notice.Edition())) collection_.Add(std::move(notice), {});
  }
}

void Notices::Withdraw() {
  for (const auto& [id, notice] : collection_.spools()) {
    const Label& label = notice.index.label;
    const auto is_its_spool = [&](const auto& entry) {
      return !entry.second.index.label.application.empty() &&
             NoticeOf(entry.first, label.application).label.id == label.id;
    };
    if (IsOfNoLineage(label.lineage) && std::ranges::any_of(collection_.spools(), is_its_spool))
      disposal_.OnFinished(notice.index.Edition());
  }
}

}  // namespace hitless::spool
