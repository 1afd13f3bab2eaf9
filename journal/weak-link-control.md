# Congestion control on weak links
