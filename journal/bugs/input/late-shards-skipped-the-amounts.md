# Hosts with late shards did not check the amounts

**Found by** an independent model tester of the reader's fixes. Two of three hosts received their shards a second after their launchers had started. The third refused a wrong dividend
price in line 66,003, and the two finished without it, with wrong books and status 0.

A launcher without a usable shard skipped the file `amounts`. It was a wrong guess that such a host gets its events only from hosts that have made the check.

Every launcher now checks that file. Checking it only if it exists was considered, but it may arrive late too.

Cost: for an input with more than 65,536 amounts to check, a spare or a replacement needs `amounts` beside the manifest.

Test: `RowListTest.EachShareChecksTheAmountsAfterThoseOfTheManifest`.
