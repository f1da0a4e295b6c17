# Three hundred pairs lose a site

**The question.** [Earlier runs](bug-site-loss-on-full-hosts.md) on overloaded hosts restarted one pair and stalled 44 for over 1.5 s. Was that us or the hosts?
One machine cannot say: it carries 300 pairs only with five associations each, and its pairs share their cores with their mates.
So: on separate machines with cores to spare, do 300 pairs of 2,000 associations, on three members of etcd with passwords, roll from 8d79fdb8 without a dropped call,
lose the site that has all the primaries and etcd's leader with no wait over 1.5 s, and say "protected" within a minute of its return?
