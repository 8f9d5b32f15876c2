# Sites
