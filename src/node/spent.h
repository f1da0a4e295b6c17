#pragma once

#include "mailbox/store.h"
#include "pair/progress.h"

// Between the mailboxes and what the record says of them (pair/spent.h). Neither layer knows the other.
namespace hitless::node {

void FillIn(pair::Progress& progress, const mailbox::Store& store);
std::vector<mailbox::SpentElsewhere> SpentIn(const mailbox::Store& store, const std::optional<pair::Lead>& lead);
std::vector<mailbox::InstanceId> DeposedIn(const std::optional<pair::Record>& record);

}  // namespace hitless::node
